#include "gateway/postgres/log_disk.h"

#include <unistd.h>

#include <cstdlib>
#include <string>

#include "base/file.h"

namespace shellcube::gateway {
namespace {

namespace fs = std::filesystem;

// Free space says nothing of a quota, a lack of inodes or a disk that has gone read-only.
Status TryWriting(const fs::path& folder) {
  std::string path = folder / ".trial-XXXXXX";
  const Descriptor file(mkstemp(path.data()));
  if (file.get() < 0 || unlink(path.c_str()) != 0 || write(file.get(), "\n", 1) != 1) {
    return FailFromErrno("write in", folder);
  }
  return {};
}

}  // namespace

pb::LogDisk InspectLogDisk(const fs::path& folder) {
  pb::LogDisk disk;
  disk.set_folder(folder);
  std::error_code error;
  for (fs::directory_iterator file(folder, error); file != fs::end(file); file.increment(error)) {
    const std::uintmax_t bytes = file->file_size(error);
    if (!error) disk.set_bytes(disk.bytes() + bytes);
  }
  const fs::space_info space = fs::space(folder, error);
  if (!error) disk.set_free_bytes(space.available);
  if (const Status tried = TryWriting(folder); !tried) disk.set_failure(tried.error().cause);
  return disk;
}

}  // namespace shellcube::gateway
