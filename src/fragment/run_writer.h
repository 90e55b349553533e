// Encodes a run's columns, and puts them in a file.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "fragment/arrangement.h"
#include "fragment/facts.h"
#include "fragment/hierarchy_codes.h"
#include "fragment/stream_writer.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {

struct EncodedMeasure {
  pb::RunMeasure entry;
  WrittenStream stream;
};

struct EncodedDimension {
  pb::RunDimension entry;
  HierarchyCodes hierarchy;
  std::vector<std::uint32_t> zones;
  std::vector<WrittenStream> streams;  // One for each level.
};

// Each takes rows that are in the arrangement's order. Thread-safety: any thread.
EncodedMeasure EncodeMeasure(const MeasureFacts& measure, const Arrangement& rows);
EncodedDimension EncodeDimension(const DimensionFacts& dimension, HierarchyCodes hierarchy,
                                 const Arrangement& rows);

class RunWriter {
 public:
  RunWriter(const Arrangement& rows, std::size_t expected_bytes);

  void Add(EncodedMeasure measure);
  void Add(EncodedDimension dimension);
  std::string Finish() &&;

 private:
  std::uint32_t EndSection(std::size_t offset);
  template <class Values>
  void AddPacked(const Values& values, pb::PackedSection& out);
  void AddStream(WrittenStream stream, pb::RunStream& out);

  std::string file_;
  pb::RunDirectory directory_;
};

}  // namespace shellcube::fragment
