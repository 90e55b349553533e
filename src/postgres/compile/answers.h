// Compiles a whole request and gets its answer.
#pragma once

#include "postgres/compile/batch.h"

namespace shellcube::postgres {

struct Answers {
  CompileOptions options;  // Those that gave them.
  Vector<Batch> batches;
  Vector<const pb::RunReply*> reports;  // Of every request that was sent, probes included.
  std::size_t evaluated_inputs = 0;     // See Compiler. It counts those of failed tries too.
};

// All that it returns is in the current memory context. These all require a request that Bind gave.
Answers Answer(const Snapshot& snapshot, const Request& request, CompileOptions options = {});
// Whether any count is above 0, for a request whose only output is count(*).
bool HasRows(const Snapshot& snapshot, const Request& request);

// How the cluster would answer a grouped request, or null if that can't be known without running
// something.
const pb::RunReply* Predict(const Snapshot& snapshot, const Request& request);

}  // namespace shellcube::postgres
