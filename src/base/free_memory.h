// The allocator keeps freed memory for a while, since the next query would need it again.
#pragma once

namespace shellcube {

// Gives it back to the system now. False if this program has another allocator, as tests and builds
// with a sanitizer do. Thread-safety: any thread.
bool ReturnFreedMemory();

}  // namespace shellcube
