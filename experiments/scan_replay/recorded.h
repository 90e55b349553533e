// Reads cuboids that were recorded one after another, each with its length.
#pragma once

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <vector>

#include "base/file.h"
#include "proto/cuboid.pb.h"

namespace shellcube {

inline Result<std::vector<pb::Cuboid>> ReadCuboids(const std::string& path, std::size_t most) {
  const std::string recorded = SC_TRY(ReadFile(path));
  google::protobuf::io::ArrayInputStream stream(recorded.data(), recorded.size());
  std::vector<pb::Cuboid> cuboids;
  for (pb::Cuboid cuboid;
       cuboids.size() < most &&
       google::protobuf::util::ParseDelimitedFromZeroCopyStream(&cuboid, &stream, nullptr);
       cuboid.Clear()) {
    cuboids.push_back(cuboid);
  }
  return cuboids;
}

}  // namespace shellcube
