// Compiles a whole request and gets its answer.
#pragma once

#include "postgres/compile/compiler.h"
#include "postgres/compile/reader.h"

namespace shellcube::postgres {

// A scan of ungrouped rows brings at most this many values, as well as shellcube.max_streamed_rows.
inline constexpr std::int64_t kMaxStreamedValues = 50'000'000;

// The answer to one cuboid, and how to read the scan's columns from it.
struct Batch {
  pb::Cuboid* cuboid = nullptr;
  Vector<const Reader*> readers;
  Outcome outcome{};
};

struct Answers {
  Vector<Batch> batches;
  Vector<const pb::RunReply*> reports;  // Of every request that was sent, probes included.
};

// All that it returns is in the current memory context.
Answers Answer(const Snapshot& snapshot, const Request& request, ParamListInfo arguments);

// How the cluster would answer, or null if that can't be known without running something.
const pb::RunReply* Predict(const Snapshot& snapshot, const Request& request,
                            ParamListInfo arguments);

}  // namespace shellcube::postgres
