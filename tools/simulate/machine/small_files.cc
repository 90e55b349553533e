// The C library's calls that base/file.h makes, so that a witness's record is on a simulated disk.
#include <fcntl.h>

#include <cerrno>
#include <map>

#include "simulate/machine/disk.h"
#include "simulate/machine/replace.h"

namespace shellcube::simulate {
namespace {

struct OpenFile {
  std::string path;
  std::shared_ptr<Disk::Contents> contents;  // Null for a folder.
  std::size_t offset = 0;
};

constexpr int kFirstDescriptor = 1 << 24;  // Above any real one.
int next_descriptor = kFirstDescriptor;
std::map<int, OpenFile> open_files;

Disk& OwnDisk() { return *Process::Current().host().disk; }
bool IsOurs(int descriptor) { return descriptor >= kFirstDescriptor; }
// The kernel's figures differ from run to run, so those files are absent.
bool IsOurs(std::string_view path) {
  return path.starts_with(kSimulatedFolder) || path.starts_with("/proc/") ||
         path.starts_with("/sys/");
}

}  // namespace

SC_REPLACE_IF(IsOurs(path), int, open, (const char* path, int flags, mode_t mode),
              (path, flags, mode)) {
  auto contents = (flags & O_CREAT) != 0 ? OwnDisk().Create(path) : OwnDisk().Find(path);
  if (!contents && (flags & O_DIRECTORY) == 0) return Refuse(ENOENT);
  open_files[next_descriptor] = {path, std::move(contents)};
  return next_descriptor++;
}
SC_REPLACE_IF(IsOurs(file), int, close, (int file), (file)) { return open_files.erase(file), 0; }
SC_REPLACE_IF(IsOurs(file), int, fchmod, (int file, mode_t mode), (file, mode)) { return 0; }

SC_REPLACE_IF(IsOurs(file), ssize_t, read, (int file, char* bytes, size_t most),
              (file, bytes, most)) {
  OpenFile& open = open_files.at(file);
  const std::size_t count = open.contents->bytes.copy(bytes, most, open.offset);
  open.offset += count;
  return static_cast<ssize_t>(count);
}
SC_REPLACE_IF(IsOurs(file), ssize_t, write, (int file, const char* bytes, size_t count),
              (file, bytes, count)) {
  if (count > OwnDisk().FreeBytes()) return Refuse(ENOSPC);
  open_files.at(file).contents->bytes.append(bytes, count);
  return static_cast<ssize_t>(count);
}
SC_REPLACE_IF(IsOurs(file), int, fsync, (int file), (file)) {
  const OpenFile& open = open_files.at(file);
  if (!open.contents) return OwnDisk().SyncFolder(open.path) ? 0 : Refuse(EIO);
  return OwnDisk().Sync(*open.contents), 0;
}

SC_REPLACE_IF(IsOurs(path), int, access, (const char* path, int mode), (path, mode)) {
  return OwnDisk().Find(path) ? 0 : Refuse(ENOENT);
}
SC_REPLACE_IF(IsOurs(from), int, rename, (const char* from, const char* to), (from, to)) {
  return OwnDisk().Rename(from, to) ? 0 : Refuse(EIO);
}
SC_REPLACE_IF(IsOurs(path), int, unlink, (const char* path), (path)) {
  return OwnDisk().Remove(path) ? 0 : Refuse(EIO);
}
SC_REPLACE_IF(IsOurs(path), int, mkdir, (const char* path, mode_t mode), (path, mode)) { return 0; }

}  // namespace shellcube::simulate
