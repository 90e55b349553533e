// What a thread has to itself: a stack, registers, thread-local variables and exceptions in flight.
#pragma once

#include <ucontext.h>

#include <array>
#include <csetjmp>
#include <cstddef>
#include <vector>

namespace shellcube::simulate {

// All contexts take turns on one real thread. None is ever destroyed.
class Context {
 public:
  // Requires: `body` never returns.
  explicit Context(void (*body)()) : body_(body) {}
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  // From the real thread's own stack. It returns once the context calls Suspend.
  void Resume();
  void Suspend();
  // Gives the thread-local variables their first values. Requires: it is suspended.
  void ResetLocals() { locals_.clear(); }

 private:
  // Most thread-local bytes keep their first value, so only the pieces that don't are saved.
  struct Piece {
    std::size_t offset;
    std::array<char, 512> bytes;
  };

  void Jump();
  void LoadLocals();
  void SaveLocals();

  void (*const body_)();
  bool has_started_ = false;
  std::jmp_buf registers_{};
  std::vector<Piece> locals_;
  std::array<void*, 2> exceptions_{};  // The C++ ABI's __cxa_eh_globals.
};

}  // namespace shellcube::simulate
