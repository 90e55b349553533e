// Marks some of a run's rows as removed, at random.
#pragma once

#include "fragment/random_facts.h"
#include "query/naive.h"
#include "query/slice.h"

namespace shellcube::testing {

// Single rows, whole entities, or the whole run, and perhaps whole fragments too. Appends those
// that are left to `rows`.
inline query::RemovedRows RemoveSome(RandomTable& table, const fragment::Run& run,
                                     std::vector<Row>& rows) {
  const fragment::Facts decoded = run.Decode().value();
  const fragment::Facts facts = fragment::Concatenate(table.schema, {&decoded, 1});
  const std::size_t one_in = std::size_t{1} << table.Below(8);
  const bool by_entity = !facts.entities.empty() && table.Below(2) == 0;
  auto bits = std::make_shared<std::vector<fragment::Word>>(fragment::WordsFor(facts.rows));
  const bool by_fragment = table.Below(2) == 0 && run.fragments().size() > 1;
  for (const fragment::Fragment& one : run.fragments()) {
    if (!by_fragment || table.Below(2) == 0) continue;
    for (std::size_t row = 0; row < one.rows; ++row)
      fragment::SetBit(bits->data(), one.first_row + row);
  }
  for (std::size_t at = 0; Row& row : RowsOf(facts)) {
    if (fragment::TestBit(bits->data(), at) ||
        (by_entity ? Mix(facts.entities[at]) % one_in : table.Below(one_in)) == 0) {
      fragment::SetBit(bits->data(), at);
    } else {
      rows.push_back(std::move(row));
    }
    ++at;
  }
  return bits;
}

}  // namespace shellcube::testing
