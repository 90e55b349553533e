// An image is built in a mapped file, whose pages may come back wrong before it is sealed.
#pragma once

#include <span>

#include "base/bytes.h"
#include "base/error.h"
#include "schema/dictionary.h"

namespace shellcube::schema {

// Fails unless the sealed dictionary gives the answers that these deltas call for.
// Requires: its columns have the right counts.
Status Audit(const Dictionary& dictionary, std::span<const Bytes> files);

}  // namespace shellcube::schema
