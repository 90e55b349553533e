#include "base/read_log.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>

namespace shellcube {
namespace {

constexpr std::uint64_t kBlockBytes = 512;

}  // namespace

ReadLog::ReadLog()
    : io_(Descriptor::Open("/proc/thread-self/io", O_RDONLY).value_or(Descriptor())) {}

ReadLog& ReadLog::Own() {
  thread_local ReadLog log;
  own_ = &log;
  return log;
}

std::optional<std::uint64_t> ReadLog::BlocksRead() const {
  std::array<char, 256> text;
  const ssize_t size = pread(io_.get(), text.data(), text.size(), 0);
  if (size <= 0) return std::nullopt;
  return FigureIn({text.data(), static_cast<std::size_t>(size)}, "read_bytes:")
      .transform([](std::uint64_t bytes) { return bytes / kBlockBytes; });
}

ThreadReads ThreadReads::Now() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {.minor_faults = static_cast<std::uint64_t>(usage.ru_minflt),
          .major_faults = static_cast<std::uint64_t>(usage.ru_majflt),
          .blocks = static_cast<std::uint64_t>(usage.ru_inblock)};
}

std::optional<std::uint64_t> SignsOfEviction() {
  const std::string machine = ReadFile("/proc/vmstat").value_or("");
  const auto evicted = FigureIn(machine, "pgsteal_file");
  const auto read_back = FigureIn(machine, "workingset_refault_file");
  if (!evicted || !read_back) return std::nullopt;
  return *evicted + *read_back;
}

}  // namespace shellcube
