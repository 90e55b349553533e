// Fetches what the next block will need while this one is worked on.
//
// A scan reads a few kilobytes from each of dozens of places, which is too little for the
// processor to see coming, and in a virtual machine each first touch takes half a microsecond.
// Callers name a column as they read it, and it is fetched ahead for as long as they go on doing
// so.
#pragma once

#include "fragment/run.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

// Queues the next block of each array that the last block read.
void BeginBlock(const Block& block);

void ReadAhead(const Block& block, const fragment::LevelView& level);
void ReadAhead(const Block& block, const fragment::MeasureView& measure, bool with_values);
void ReadSegmentsAhead(const Block& block, bool with_entities);

// The small tables that are consulted before a level's first block.
void ReadMembersAhead(const fragment::LevelView& level);
void ReadRanksAhead(const fragment::RankedBits& bits, std::size_t rows);

}  // namespace shellcube::query::scan
