// A mapped file that notices when its bytes may have changed under a reader.
//
// A failed read of a mapped page raises SIGBUS, and another program's write shows through at once,
// after checksums were verified. The first is caught and the page replaced with zeros. The second
// is seen coming: a read lease holds the writer up until this process has been told, and has
// swapped in a private copy. Either way Mapping::intact turns false before a wrong byte can be
// read. Where no lease is granted, it compares the file's size and time of modification instead,
// and so turns false before a wrong byte can be used.
#pragma once

#include <filesystem>
#include <memory>

#include "base/bytes.h"
#include "store/file_system.h"

namespace shellcube::store {

// Takes over `descriptor`, which is closed with the mapping. On failure, returns null and leaves
// the reason in errno. A lease needs a descriptor opened for reading only.
std::shared_ptr<const Mapping> MapGuarded(int descriptor, bool lease);

// For a reader that verifies whatever it copies out, and so notices the zeros by itself. The
// mapping lasts as long as its owner, even if the file is deleted.
Result<Bytes> MapForCheckedReads(const std::filesystem::path& path);

}  // namespace shellcube::store
