// How a node reads and writes one object of a bucket, by a pb::ObjectPass. Both rest for the
// background budget as the bytes move. Neither tries again, and no error repeats the URL.
// Thread-safety: any thread that holds no lock.
#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "proto/backup.pb.h"

namespace shellcube::code {
inline constexpr std::string_view kStoreIsSilent = "08001";  // The node itself is well.
}  // namespace shellcube::code

namespace shellcube::cluster {

// Verified.
Result<Bytes> Download(const pb::ObjectPass& pass, const pb::File& file);

Status Upload(const pb::ObjectPass& pass, std::string_view bytes);

}  // namespace shellcube::cluster
