// Finds out which facts a removal would take, before it is committed.
#pragma once

#include "node/build/build_job.h"

namespace shellcube::node {

// Sets the response's `dropped`. For SURVEY_REPLACED_ROWS, it also gives each slice that loses
// facts a run with a row for each of their keys. Requires: the response has a shard for each task.
Status SurveyDropped(BuildJob& job, pb::BuildResponse& response);

}  // namespace shellcube::node
