#include "store/guarded_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <mutex>
#include <thread>
#include <utility>

#include "base/file.h"

namespace shellcube::store {
namespace {

class GuardedMapping;

// Signal handlers can take no lock, so they find mappings here, by descriptor.
constexpr int kMaxDescriptors = 1 << 16;
constinit std::array<std::atomic<GuardedMapping*>, kMaxDescriptors> mappings{};
constinit std::atomic<int> running_handlers = 0;
constinit std::size_t page_bytes = 0;

// For all the private copies together, since a program may open every file at once.
constexpr std::size_t kMaxCopiedBytes = std::size_t{512} << 20;
constinit std::atomic<std::size_t> copied_bytes = 0;

class GuardedMapping final : public Mapping {
 public:
  GuardedMapping(int descriptor, std::string_view view) : descriptor_(descriptor) {
    view_ = view;
    mappings[descriptor_] = this;
  }
  GuardedMapping(const GuardedMapping&) = delete;
  GuardedMapping& operator=(const GuardedMapping&) = delete;

  ~GuardedMapping() override {
    mappings[descriptor_] = nullptr;
    while (running_handlers > 0) std::this_thread::yield();
    if (!view_.empty()) munmap(const_cast<char*>(view_.data()), view_.size());
    close(descriptor_);
    if (copied_) copied_bytes -= view_.size();
  }

  void Spoil() { intact_ = false; }

  // Requires: no other thread has the mapping yet.
  void PollAgainst(const struct stat& original) {
    original_ = original;
    is_polled_ = true;
  }

  // Swaps the file for a private copy. Scans in progress trust what they have verified, and could
  // crash if it changed. Safe in a signal handler.
  void Detach() {
    const std::size_t size = view_.size();
    if (size == 0 || copied_.exchange(true)) return;
    void* copy = MAP_FAILED;
    if ((copied_bytes += size) <= kMaxCopiedBytes) {
      copy = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    }
    if (copy != MAP_FAILED && std::cmp_equal(pread(descriptor_, copy, size, 0), size) &&
        mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, view_.data()) != MAP_FAILED) {
      return;
    }
    if (copy != MAP_FAILED) munmap(copy, size);
    copied_bytes -= size;
    copied_ = false;
  }

 private:
  // The kernel sets the time before it changes a byte. Renaming and deleting don't set it.
  [[nodiscard]] bool HasChanged() const override {
    struct stat now = {};
    return fstat(descriptor_, &now) != 0 || now.st_size != original_.st_size ||
           now.st_mtim.tv_sec != original_.st_mtim.tv_sec ||
           now.st_mtim.tv_nsec != original_.st_mtim.tv_nsec;
  }

  int descriptor_;
  struct stat original_ = {};
  std::atomic<bool> copied_ = false;
};

bool ReplaceFaultedPage(const char* address) {
  for (const auto& slot : mappings) {
    GuardedMapping* mapping = slot;
    if (mapping == nullptr) continue;
    const std::string_view view = mapping->view();
    if (address < view.data() || address >= view.data() + view.size()) continue;
    mapping->Spoil();
    const std::size_t start = (address - view.data()) / page_bytes * page_bytes;
    // The rest goes too: on a dying disk each further page could take seconds to fail.
    return mmap(const_cast<char*>(view.data()) + start, view.size() - start, PROT_READ,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED;
  }
  return false;
}

void OnBusError(int number, siginfo_t* info, void* /*context*/) {
  const int saved = errno;
  ++running_handlers;
  if (!ReplaceFaultedPage(static_cast<const char*>(info->si_addr))) {
    (void)std::signal(number, SIG_DFL);
    (void)std::raise(number);
  }
  --running_handlers;
  errno = saved;
}

void OnLeaseBreak(int /*number*/, siginfo_t* info, void* /*context*/) {
  if (info->si_fd < 0 || info->si_fd >= kMaxDescriptors) return;
  const int saved = errno;
  ++running_handlers;
  if (GuardedMapping* mapping = mappings[info->si_fd]) {
    mapping->Spoil();
    mapping->Detach();
    fcntl(info->si_fd, F_SETLEASE, F_UNLCK);
  }
  --running_handlers;
  errno = saved;
}

void InstallHandlers() {
  page_bytes = sysconf(_SC_PAGESIZE);
  struct sigaction action = {};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = OnBusError;
  sigaction(SIGBUS, &action, nullptr);
  action.sa_sigaction = OnLeaseBreak;
  sigaction(SIGRTMIN, &action, nullptr);
}

std::nullptr_t CloseAfter(int descriptor, int reason) {
  close(descriptor);
  errno = reason;
  return nullptr;
}

}  // namespace

std::shared_ptr<const Mapping> MapGuarded(int descriptor, bool lease) {
  static std::once_flag installed;
  std::call_once(installed, InstallHandlers);

  if (descriptor >= kMaxDescriptors) return CloseAfter(descriptor, EMFILE);
  struct stat status = {};
  if (fstat(descriptor, &status) != 0) return CloseAfter(descriptor, errno);
  std::string_view view;
  if (status.st_size > 0) {
    void* address = mmap(nullptr, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0);
    if (address == MAP_FAILED) return CloseAfter(descriptor, errno);
    view = {static_cast<const char*>(address), static_cast<std::size_t>(status.st_size)};
  }
  auto mapping = std::make_shared<GuardedMapping>(descriptor, view);
  if (lease) {
    fcntl(descriptor, F_SETSIG, SIGRTMIN);
    fcntl(descriptor, F_SETOWN, getpid());  // Otherwise the signal is lost once this thread ends.
    // EAGAIN may mean that a writer has the file open, but also that NFS has no delegation.
    if (fcntl(descriptor, F_SETLEASE, F_RDLCK) != 0) mapping->PollAgainst(status);
  }
  return mapping;
}

Result<Bytes> MapForCheckedReads(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const auto mapping = descriptor >= 0 ? MapGuarded(descriptor, /*lease=*/false) : nullptr;
  if (mapping == nullptr) return FailFromErrno("map", path);
  return Bytes{.view = mapping->view(), .owner = mapping};
}

}  // namespace shellcube::store
