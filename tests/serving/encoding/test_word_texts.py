"""The texts of words are those of Python's own decimals and dates."""

from datetime import date, datetime, timedelta
from decimal import Context, Decimal

import numpy as np
import pytest

from crossfeed.serving.encoding.word_texts import WordFormat, format_words
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

EPOCH = datetime(1970, 1, 1)
FIRST_DAY, LAST_DAY = ((item - EPOCH.date()).days for item in (date.min, date.max))
DAY_MICROSECONDS = 86_400 * 10**6


@pytest.mark.parametrize("scale", [0, 1, 2, 7, 18, 19, 20, 38])
def test_numbers(scale):
    words = [sign * (10**power + step) for power in range(19) for step in (-1, 0, 7) for sign in (1, -1)]
    words += [MAX_WORD, -MAX_WORD]
    expected = [f"{Decimal(word).scaleb(-scale, Context(80)):f}" for word in words]
    assert format_words(np.array([*words, NULL_WORD]), WordFormat.NUMBER, scale).to_pylist() == [
        *expected,
        None,
    ]


def test_dates_and_timestamps():
    generator = np.random.default_rng(1)
    days = np.array([FIRST_DAY, LAST_DAY, *range(-800, 800), *generator.integers(FIRST_DAY, LAST_DAY, 5000)])
    expected = [(EPOCH + timedelta(day)).date().isoformat() for day in days.tolist()]
    assert format_words(days, WordFormat.DATE).to_pylist() == expected

    units = 10 ** generator.integers(9, size=len(days))
    words = days * DAY_MICROSECONDS + generator.integers(DAY_MICROSECONDS, size=len(days)) // units * units
    moments = (EPOCH + timedelta(microseconds=word) for word in words.tolist())
    expected = [item.isoformat(" ", "microseconds").rstrip("0").rstrip(".") for item in moments]
    assert format_words(words, WordFormat.TIMESTAMP).to_pylist() == expected
    assert format_words(words, WordFormat.UTC_TIMESTAMP).to_pylist() == [f"{text}+00" for text in expected]


@pytest.mark.parametrize("day", [FIRST_DAY - 1, LAST_DAY + 1, 2**31 - 1])
def test_date_without_four_digits_has_no_text(day):
    assert format_words(np.array([0, day]), WordFormat.DATE) is None
