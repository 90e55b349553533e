"""Removals that take exactly a word, tile, block, fragment, run or table, or a row more or less."""

import pytest

from harness import wait_until
from table_life.shaped import BLOCK, FRAGMENT, RUN, TILE, WORD, Shaped


@pytest.fixture
def table(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    table = Shaped(cluster)
    table.keep_marks()
    return table


def test_whole_fragments_blocks_tiles_and_words(table):
    sizes = [FRAGMENT, FRAGMENT + 1, BLOCK, FRAGMENT - 1, 2 * FRAGMENT, WORD, FRAGMENT]
    table.load(dict(enumerate(sizes, 2018)), range(4 * TILE))
    table.check()
    for condition in "yr = 2018", "yr = 2022", "yr IN (2020, 2023)", "wave = 1", "wave >= 12":
        table.retract(condition)
        table.check()
    table.release("before")
    table.withdraw(range(TILE, 2 * TILE))
    table.retract("yr = 2024")
    table.purge()


def test_whole_runs_that_brought_new_people(table):
    first = table.load({2020: 3000, 2021: 3000}, range(WORD - 11))
    mistake = table.load({2022: 900}, range(WORD - 11, WORD + 20))
    table.retract_batch(mistake)
    wait_until(table.reads_sets)
    table.purge(table.reads_sets)
    table.load({2022: BLOCK}, range(WORD, 2 * TILE + 1))
    table.retract_batch(first)
    table.purge(table.reads_sets)


def test_a_sliding_window_that_is_emptied_and_filled_again(table):
    sizes = [BLOCK, BLOCK + 1, 1, FRAGMENT, BLOCK - 1, WORD]
    for turn, rows in enumerate(sizes):
        table.load({2018 + turn: rows}, range(turn * WORD, turn * WORD + TILE))
        if turn >= 2:
            table.retract(f"yr < {2017 + turn}")
        table.purge() if turn == 3 else table.check()
    for look in table.check, table.purge:
        table.retract("yr < 2030")
        look()
        table.load({2018: BLOCK}, range(TILE))  # Every earlier condition would match these.
        table.check()


def test_a_batch_of_exactly_the_largest_run(table):
    table.load({2020: RUN - FRAGMENT - 1, 2021: FRAGMENT, 2022: 1}, range(8 * TILE))
    table.retract("yr = 2020")
    table.check()
    table.retract("yr = 2021")
    table.purge()
