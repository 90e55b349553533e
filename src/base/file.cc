#include "base/file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <format>
#include <system_error>

namespace shellcube {
namespace {

namespace fs = std::filesystem;

std::string_view CodeOf(int number) {
  if (number == ENOENT) return code::kNotFound;
  if (number == ENOSPC || number == EDQUOT) return code::kDiskFull;
  if (number == EACCES || number == EPERM) return code::kDenied;
  return code::kIo;
}

Status WriteSynced(const fs::path& path, std::string_view contents, mode_t mode) {
  const Descriptor file = SC_TRY(Descriptor::Open(path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  if (fchmod(file.get(), mode) != 0) return FailFromErrno("set the mode of", path);
  while (!contents.empty()) {
    const ssize_t written = write(file.get(), contents.data(), contents.size());
    if (written < 0) return FailFromErrno("write", path);
    contents.remove_prefix(written);
  }
  if (fsync(file.get()) != 0) return FailFromErrno("sync", path);
  return {};
}

Status SyncName(const fs::path& path) {
  const fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const Descriptor folder = SC_TRY(Descriptor::Open(parent, O_RDONLY | O_DIRECTORY));
  if (fsync(folder.get()) != 0) return FailFromErrno("sync", parent);
  return {};
}

}  // namespace

std::unexpected<Error> FailFromErrno(std::string_view action, const fs::path& path) {
  const int number = errno;
  return Fail(CodeOf(number), std::format("cannot {} {}: {}", action, path.string(),
                                          std::generic_category().message(number)));
}

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

Result<Descriptor> Descriptor::Open(const fs::path& path, int flags, mode_t mode) {
  const int number = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (number < 0) return FailFromErrno("open", path);
  return Descriptor(number);
}

Result<std::string> ReadFile(const fs::path& path) {
  const Descriptor file = SC_TRY(Descriptor::Open(path, O_RDONLY));
  std::string contents;
  std::array<char, 1 << 16> block;
  while (true) {
    const ssize_t count = read(file.get(), block.data(), block.size());
    if (count < 0) return FailFromErrno("read", path);
    if (count == 0) return contents;
    contents.append(block.data(), count);
  }
}

Result<std::optional<std::string>> ReadIfPresent(const fs::path& path) {
  Result<std::string> contents = ReadFile(path);
  if (!contents && contents.error().Is(code::kNotFound)) return std::nullopt;
  return contents;
}

Result<bool> IsPresent(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return true;
  if (errno == ENOENT) return false;
  return FailFromErrno("look for", path);
}

std::optional<std::uint64_t> FigureIn(std::string_view text, std::string_view name) {
  for (std::string_view line : absl::StrSplit(text, '\n')) {
    if (!absl::ConsumePrefix(&line, name) || line.find_first_of(" \t") != 0) continue;
    line = absl::StripLeadingAsciiWhitespace(line);
    std::uint64_t figure = 0;
    if (std::from_chars(line.begin(), line.end(), figure).ec == std::errc()) return figure;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> ReadFigure(const fs::path& path, std::string_view name) {
  return FigureIn(ReadFile(path).value_or(""), name);
}

Status ReplaceFile(const fs::path& path, std::string_view contents, mode_t mode) {
  const fs::path temporary = std::format("{}.{}.tmp", path.string(), gettid());
  Status outcome = WriteSynced(temporary, contents, mode);
  if (outcome && rename(temporary.c_str(), path.c_str()) != 0) {
    outcome = FailFromErrno("replace", path);
  }
  if (!outcome) {
    unlink(temporary.c_str());
    return outcome;
  }
  return SyncName(path);
}

Status MakeFolder(const fs::path& path, mode_t mode) {
  if (!path.has_filename() && path.has_relative_path()) return MakeFolder(path.parent_path(), mode);
  if (mkdir(path.c_str(), mode) == 0) return SyncName(path);
  if (errno == EEXIST) return {};
  if (errno != ENOENT || !path.has_parent_path()) return FailFromErrno("make the folder", path);
  SC_TRY(MakeFolder(path.parent_path(), 0755));
  if (mkdir(path.c_str(), mode) == 0 || errno == EEXIST) return SyncName(path);
  return FailFromErrno("make the folder", path);
}

}  // namespace shellcube
