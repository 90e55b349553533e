// The options shared by the commands that make nodes.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/members/new_cluster.h"

namespace shellcube::cli {

inline void AddNodeOptions(CLI::App& app, ClusterShape& shape) {
  app.add_option("--disks", shape.disks, "Disk folders for each new node")
      ->check(CLI::Range(1, kMaxDisks))
      ->capture_default_str();
  app.add_option("--threads", shape.threads,
                 "Threads for each new node; by default its share of the cores")
      ->check(CLI::Range(1, 4096));
  app.add_option("--memory-mib", shape.memory_mib,
                 "Working memory for each new node; by default its share of half the machine's")
      ->check(CLI::Range(16, 1 << 26));
}

inline void AddPortOption(CLI::App& app, ClusterShape& shape) {
  app.add_option("--first-port", shape.first_port,
                 "Each host's members take ports from this one up")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
}

}  // namespace shellcube::cli
