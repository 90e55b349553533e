// Keeps each shared view with the columns of fact tables that it was made on.
//
// Within one table, through any restore, a column is known by its key. In a later table of the same
// name it is the column with the name that it had last.
#pragma once

#include "proto/state.pb.h"

namespace shellcube::cluster {

// The view's sources, with the keys that their columns have in the state's tables. For one that
// 0.4.0 or an earlier release shared, they are inferred from its text.
pb::ViewSources SourcesOf(const pb::Shared& view, const pb::State& state);

// Records those keys, and the columns' present names, for one table. Says whether anything changed.
// It must be called before the table's columns change, and before the table goes.
bool BindSharedViews(pb::Access& access, const pb::Table& table);

// The same, as an edit of the rights. Requires: it is called by a Mutation.
void BindSharedViews(pb::State& state, const pb::Table& table);

}  // namespace shellcube::cluster
