#include "cli/began.h"

#include <sys/times.h>
#include <unistd.h>

#include "base/uptime.h"

namespace shellcube::cli {
namespace {

clock_t first_tick = 0;

void NoteFirstTick() { first_tick = times(nullptr); }

// It runs before the libraries' constructors, one of which asks the name service for the user.
[[gnu::section(".preinit_array"), gnu::used]] void (*const kAtStart)() = NoteFirstTick;

}  // namespace

const std::int64_t kBeganMs =
    UptimeMs() - ((times(nullptr) - first_tick) * 1000 / sysconf(_SC_CLK_TCK));

}  // namespace shellcube::cli
