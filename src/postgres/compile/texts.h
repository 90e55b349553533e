// Text that is put together by ||, concat, concat_ws, their kin and casts, from values that the
// nodes have.
#pragma once

#include "postgres/compile/compound.h"

namespace shellcube::postgres {

class Compiler;

// Checking more, or sending them to be hashed, takes longer than most statements do.
inline constexpr std::size_t kMostWordsOfText = 200'000;

class Text {
 public:
  // Nothing if a part would need a probe. Any other text that the nodes have is one of one part.
  static std::optional<Text> Of(Compiler& compiler, Node* node);
  // Nothing unless the node puts text together. It suits kEquality only if that is the use, and no
  // two choices of its parts give one text.
  static std::optional<Compound> CompoundOf(Compiler& compiler, Node* node, Use use);

  // Whether it is one of the constants, or else is none of them. Null unless the node puts text
  // together, of parts that can be told from their spelling.
  static Term IsAmong(Compiler& compiler, Node* node, std::span<const SqlValue> constants,
                      bool wanted);

  // For MD5 and HASH_TEXT. Null if the nodes can't spell one of its parts.
  [[nodiscard]] Term Hashed(pb::Expr::Op op, int first_byte) const;

 private:
  struct Piece {
    [[nodiscard]] bool is_integer() const { return ComparisonFamily(operand.type) == INT8OID; }

    std::string_view before;
    Operand operand;
    const Tabulation* words = nullptr;  // All its values, if it is text and they aren't too many.
    bool is_optional = false;  // Whether a NULL is left out, and doesn't make the whole NULL.
  };

  explicit Text(Compiler& compiler) : compiler_(&compiler) {}

  // As Of, but nothing unless the node puts text together, and a part of it varies.
  static std::optional<Text> OfParts(Compiler& compiler, Node* node);
  // These return whether they could.
  bool Add(Node* part, bool is_optional);
  bool AddValue(Node* value, bool is_optional);

  [[nodiscard]] bool TellsPieces() const;
  [[nodiscard]] bool TellsSeparatedPieces() const;
  // Whether the piece can be read off the start of a text in which `next` follows it, or else the
  // end of one in which that precedes it.
  static bool IsDelimited(const Piece& piece, std::string_view next, bool is_at_start);
  // Whether no text could start with both, each followed by the separator.
  [[nodiscard]] bool AreApart(const Piece& a, const Piece& b) const;
  // Whether the pieces from `first` on give `text`. It gives up, with anything, once `effort` is
  // spent.
  [[nodiscard]] Term Gives(std::size_t first, std::string_view text, bool has_earlier,
                           std::int64_t& effort) const;
  [[nodiscard]] Datum Join(std::span<const Value> values) const;

  Compiler* compiler_;
  Vector<Piece> pieces_;
  std::string_view after_;
  std::string_view separator_;  // If there is one, there are no other constants.
};

// Whether a string_agg is like the pattern, or else unlike it. Null if the nodes can't tell.
Term ListIsLike(Terms& terms, const Compound& list, std::string_view pattern, bool wanted);

// Whether no word that is followed by the separator is the start of another such. A list of them
// can then be read back from its text.
bool AreSeparable(std::span<const SqlValue> words, std::string_view separator);

}  // namespace shellcube::postgres
