#include "gateway/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/file.h"

namespace shellcube::gateway {

Result<MappedFile> MakeMappedFile(const std::filesystem::path& path, std::size_t size) {
  const Descriptor file = SC_TRY(Descriptor::Open(path, O_RDWR | O_CREAT | O_EXCL));
  if (fchmod(file.get(), 0444) != 0) return FailFromErrno("share", path);
  errno = posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  if (errno != 0) return FailFromErrno("write", path);
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return FailFromErrno("map", path);
  const std::span writable(static_cast<char*>(address), size);
  return MappedFile{
      .writable = writable,
      .bytes = {.view = {writable.data(), size},
                .owner = std::shared_ptr<void>(address, [size](void* at) { munmap(at, size); })}};
}

}  // namespace shellcube::gateway
