#include "gateway/postgres/site_files.h"

#include <format>

#include "base/file.h"

namespace shellcube::gateway {
namespace {

namespace fs = std::filesystem;

// A link that leads nowhere, as to a disk that isn't mounted, is no sign that its file was removed.
Result<std::string> ReadOrEmpty(const fs::path& path) {
  if (auto contents = SC_TRY(ReadIfPresent(path))) return *std::move(contents);
  for (const fs::path& part : {path, path.parent_path()}) {
    std::error_code ignored;
    if (fs::is_symlink(part, ignored) && !SC_TRY(IsPresent(part)))
      return Fail(code::kIo, std::format("the link {} leads nowhere", part.string()));
  }
  return "";
}

Status Keep(const fs::path& copy, const std::string& contents) {
  return ReadFile(copy) == contents ? Status() : ReplaceFile(copy, contents);
}

}  // namespace

Result<std::string> SiteFiles::Read(const std::string& name) {
  Result<std::string> contents = ReadOrEmpty(site_ / name);
  unreadable_.erase(SiteSubject(name));
  if (!contents) {
    unreadable_.emplace(SiteSubject(name), contents.error());
    if (last_.contains(name)) return last_[name];
    const Result<std::string> copy = ReadFile(copies_ / name);
    return copy ? last_[name] = *copy : contents;
  }
  if (!last_.contains(name) || last_[name] != *contents) {
    SC_TRY(MakeFolder(copies_));
    SC_TRY(ReplaceFile(copies_ / name, *contents));
    last_[name] = *contents;
  }
  return contents;
}

Status SiteFiles::Judge(const std::string& name, const std::string& contents,
                        bool is_refused) const {
  return Keep(copies_ / (name + (is_refused ? ".refused" : ".accepted")), contents);
}

bool SiteFiles::IsAccepted(const std::string& name, const std::string& contents) const {
  return ReadFile(copies_ / (name + ".accepted")) == contents;
}

Status SiteFiles::NoteStart(const std::string& name, const std::string& contents) const {
  return Keep(copies_ / (name + ".started"), contents);
}

std::string SiteFiles::OfLastStart(const std::string& name, const std::string& contents) const {
  if (!IsAccepted(name, contents)) return contents;
  return ReadFile(copies_ / (name + ".started")).value_or(contents);
}

std::string SiteFiles::ForStarting(const std::string& name, const std::string& contents) const {
  if (ReadFile(copies_ / (name + ".refused")) != contents) return contents;
  return ReadFile(copies_ / (name + ".accepted")).value_or(contents);
}

}  // namespace shellcube::gateway
