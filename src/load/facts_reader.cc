#include "load/facts_reader.h"

#include <algorithm>

#include "base/parallel.h"
#include "load/piece_converter.h"
#include "load/piece_pool.h"

namespace shellcube::load {
namespace {

Result<std::vector<ColumnPositions>> MatchAll(const pb::TableSchema& schema,
                                              const Sources& sources) {
  std::vector<ColumnPositions> positions;
  for (const auto& source : sources) positions.push_back(SC_TRY(MatchColumns(schema, *source)));
  return positions;
}

// The cores that the last round of pieces leaves idle share those pieces' dimensions.
Share ShareOf(std::size_t piece, std::size_t pieces) {
  // For one piece, when cores would otherwise be idle at the end of the files.
  constexpr std::size_t kMostThreads = 8;
  const std::size_t cores = CoreCount();
  const std::size_t last_round = pieces % cores;
  const bool is_last = piece < pieces && piece >= pieces - last_round;
  return {.threads = is_last ? std::min(cores / last_round, kMostThreads) : 1, .turn = piece};
}

}  // namespace

Status CheckColumns(const pb::TableSchema& schema, const Sources& sources) {
  SC_TRY(MatchAll(schema, sources));
  return {};
}

Status ReadFacts(const pb::TableSchema& schema, const Sources& sources, const ReadRules& rules,
                 LabelBook& labels, ReadProgress& progress,
                 const std::function<Status(fragment::Facts)>& sink) {
  const std::vector<ColumnPositions> positions = SC_TRY(MatchAll(schema, sources));
  std::size_t pieces = 0;
  for (const auto& source : sources) {
    pieces += source->estimated_pieces;
    for (const std::string& note : source->notes) progress.notes.Add(note);
  }
  std::atomic<std::size_t> started = 0;
  return ForEachPiece(
      sources,
      [&](std::size_t file, std::unique_ptr<Piece> piece) -> Status {
        Converted converted =
            SC_TRY(ConvertPiece(schema, *sources[file], positions[file], *piece, rules, labels,
                                progress.notes, ShareOf(started++, pieces)));
        const std::uint64_t bytes = piece->bytes();
        const std::size_t rows = converted.facts.rows;
        piece.reset();
        if (rows > 0 && rules.observer) rules.observer(file, converted.facts);
        if (rows > 0) SC_TRY(sink(std::move(converted.facts)));
        progress.bytes += bytes;
        progress.rows += rows;
        progress.skipped_rows += converted.skipped_rows;
        return {};
      },
      [&] { return labels.HeldBytes(); });
}

Result<fragment::Facts> SampleFacts(const pb::TableSchema& schema, const Sources& sources,
                                    std::size_t rows) {
  const std::vector<ColumnPositions> positions = SC_TRY(MatchAll(schema, sources));
  const std::vector<FilePiece> pieces = SC_TRY(SamplePieces(sources, rows));
  LabelBook labels(schema, {});
  Notes unheard;
  std::vector<fragment::Facts> parts(pieces.size());
  SC_TRY(ParallelFor(pieces.size(), CoreCount(), [&](std::size_t i) -> Status {
    const auto& [file, piece] = pieces[i];
    parts[i] = SC_TRY(ConvertPiece(schema, *sources[file], positions[file], *piece,
                                   {.keeps_marks = true}, labels, unheard))
                   .facts;
    return {};
  }));
  std::erase_if(parts, [](const fragment::Facts& part) { return part.rows == 0; });
  return fragment::Concatenate(schema, parts);
}

}  // namespace shellcube::load
