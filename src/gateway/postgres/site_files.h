// The operator's files in site/. One that can't be read keeps its last contents, across restarts
// too, since it may hold restrictions. So does one that PostgreSQL has refused.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "gateway/postgres/sql_transaction.h"

namespace shellcube::gateway {

// Thread-safety: one thread at a time.
class SiteFiles {
 public:
  // The last contents of each are kept in the folder `copies`.
  SiteFiles(std::filesystem::path site, std::filesystem::path copies)
      : site_(std::move(site)), copies_(std::move(copies)) {}

  // Empty if there is no such file. Fails if it can't be read, and never could be.
  Result<std::string> Read(const std::string& name);

  // Records what a running PostgreSQL has made of these contents.
  [[nodiscard]] Status Judge(const std::string& name, const std::string& contents,
                             bool is_refused) const;
  [[nodiscard]] bool IsAccepted(const std::string& name, const std::string& contents) const;
  // `contents`, unless PostgreSQL has refused them, and so went on with others. Then those.
  [[nodiscard]] std::string ForStarting(const std::string& name, const std::string& contents) const;

  // Records the contents that PostgreSQL has started with.
  [[nodiscard]] Status NoteStart(const std::string& name, const std::string& contents) const;
  // Those, if a running PostgreSQL has since accepted `contents`. Otherwise `contents`.
  [[nodiscard]] std::string OfLastStart(const std::string& name, const std::string& contents) const;

  // Those that could not be read when last asked for.
  [[nodiscard]] const Obstacles& unreadable() const { return unreadable_; }

 private:
  const std::filesystem::path site_;
  const std::filesystem::path copies_;
  std::map<std::string, std::string> last_;
  Obstacles unreadable_;
};

inline std::string SiteSubject(const std::string& name) { return "file site/" + name; }

}  // namespace shellcube::gateway
