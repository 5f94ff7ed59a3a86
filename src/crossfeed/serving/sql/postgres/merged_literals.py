"""Finds the string literals that have no node in the analyzed tree.

PostgreSQL merges a grouping or sort expression with an equal select item, and keeps only the locations of
one of them. A rewrite of the query's text must change both, or they are no longer equal.
"""

import itertools
import re
from collections import defaultdict

from crossfeed.serving.sql.lexer import TokenKind, locate_tokens
from crossfeed.serving.sql.postgres.analyzer import Analysis

_CONSTANT_LOCATION = re.compile(r":location\s+(\d+)\s+:constvalue")  # The server wraps the tree's lines.
_MAX_CONTEXT_LENGTH = 16


def find_merged_literals(analysis: Analysis) -> dict[int, int]:
    """Return, by the byte offset of each merged literal, the offset of the one that has its node.

    Of several literals with its text, which may differ in type, that is the one amid the most equal tokens.
    """
    located = locate_tokens(analysis.sql)
    offsets, tokens = list(located), list(located.values())
    locations = set(map(int, _CONSTANT_LOCATION.findall(analysis.tree_text)))
    merged_indexes, indexes_by_text = list[int](), defaultdict[str, list[int]](list)
    for index, token in enumerate(tokens):
        if token.kind is TokenKind.STRING:
            (indexes_by_text[token.text] if offsets[index] in locations else merged_indexes).append(index)

    def count_equal_neighbors(first: int, second: int) -> int:
        def is_equal(distance: int) -> bool:
            left, right = sorted((first + distance, second + distance))
            return left >= 0 and right < len(tokens) and tokens[left].keyword == tokens[right].keyword

        directions = (range(1, _MAX_CONTEXT_LENGTH), range(-1, -_MAX_CONTEXT_LENGTH, -1))
        return sum(len(list(itertools.takewhile(is_equal, distances))) for distances in directions)

    return {
        offsets[index]: offsets[max(candidates, key=lambda other: count_equal_neighbors(index, other))]
        for index in merged_indexes
        if (candidates := indexes_by_text[tokens[index].text])
    }
