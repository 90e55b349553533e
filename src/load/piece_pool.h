// Shares the pieces of many files among the cores.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "load/source.h"

namespace shellcube::load {

// Gives freed memory back to the system. The allocators never do while the process only waits, and
// a node on the same machine sizes its cache by what is left.
void ReleaseMemory();

// Calls `work` with each piece and its file's position, on threads of low priority. It must open
// the piece. After a failure no more calls start, and the earliest piece's error is returned.
// Fewer cores are used as `held_bytes` grows, which is what the caller keeps of the pieces.
Status ForEachPiece(
    const Sources& sources, const std::function<Status(std::size_t, std::unique_ptr<Piece>)>& work,
    const std::function<std::uint64_t()>& held_bytes = [] { return 0; });

struct FilePiece {
  std::size_t file = 0;
  std::unique_ptr<Piece> piece;
};

// A few pieces from across the files, with about `rows` rows in all. Open them in order.
Result<std::vector<FilePiece>> SamplePieces(const Sources& sources, std::size_t rows);

}  // namespace shellcube::load
