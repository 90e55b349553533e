import { defineConfig } from "vite";

export default defineConfig({
  base: "./",
  logLevel: "warn",
  build: {
    emptyOutDir: true,
    license: { fileName: "THIRD-PARTY.md" },
    // The page's content policy admits no data: URLs.
    assetsInlineLimit: 0,
    // Libraries mark their modules "use client", which matters only to a server that renders.
    rolldownOptions: { checks: { moduleLevelDirective: false } },
    chunkSizeWarningLimit: 1000,
  },
});
