#include "simulate/machine/context.h"

#include <cxxabi.h>
#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <string>
#include <utility>

#include "base/error.h"

namespace shellcube::simulate {
namespace {

constexpr std::size_t kStackBytes = 1 << 20;
constexpr std::size_t kGuardBytes = 128 << 10;

// The real thread's own context.
std::jmp_buf home;

// The program's thread-local variables. Those of shared libraries stay common to all contexts.
struct Locals {
  char* live = nullptr;
  std::string first;
};

const Locals& ProgramLocals() {
  static const Locals kLocals = [] {
    const auto read = [](dl_phdr_info* program, std::size_t, void* result) {
      auto& locals = *static_cast<Locals*>(result);
      for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
        if (segment.p_type != PT_TLS) continue;
        locals.live = static_cast<char*>(program->dlpi_tls_data);
        locals.first.assign(reinterpret_cast<char*>(program->dlpi_addr + segment.p_vaddr),
                            segment.p_filesz);
        locals.first.resize(segment.p_memsz);
      }
      return 1;  // The program is listed first.
    };
    Locals locals;
    dl_iterate_phdr(read, &locals);
    return locals;
  }();
  return kLocals;
}

void* NewStack() {
  void* guard = mmap(nullptr, kGuardBytes + kStackBytes, PROT_NONE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  SC_CHECK(guard != MAP_FAILED);
  void* stack = static_cast<char*>(guard) + kGuardBytes;
  SC_CHECK(mprotect(stack, kStackBytes, PROT_READ | PROT_WRITE) == 0);
  return stack;
}

}  // namespace

void Context::Resume() {
  auto& in_flight = *reinterpret_cast<decltype(exceptions_)*>(abi::__cxa_get_globals());
  std::swap(in_flight, exceptions_);
  LoadLocals();
  Jump();
  SaveLocals();
  std::swap(in_flight, exceptions_);
}

// swapcontext would make a system call each time, for the signal mask.
void Context::Jump() {
  if (_setjmp(home) != 0) return;
  if (std::exchange(has_started_, true)) _longjmp(registers_, 1);
  ucontext_t start{};
  getcontext(&start);
  start.uc_stack = {.ss_sp = NewStack(), .ss_size = kStackBytes};
  makecontext(&start, body_, 0);
  setcontext(&start);
}

void Context::Suspend() {
  if (_setjmp(registers_) == 0) _longjmp(home, 1);
}

void Context::LoadLocals() {
  const auto& [live, first] = ProgramLocals();
  for (const auto& [offset, bytes] : locals_) {
    std::memcpy(live + offset, bytes.data(), std::min(bytes.size(), first.size() - offset));
  }
}

void Context::SaveLocals() {
  const auto& [live, first] = ProgramLocals();
  locals_.clear();
  for (std::size_t offset = 0; offset < first.size(); offset += sizeof(Piece::bytes)) {
    const std::size_t size = std::min(sizeof(Piece::bytes), first.size() - offset);
    if (std::memcmp(live + offset, &first[offset], size) == 0) continue;
    std::memcpy(locals_.emplace_back(offset).bytes.data(), live + offset, size);
    std::memcpy(live + offset, &first[offset], size);
  }
}

}  // namespace shellcube::simulate
