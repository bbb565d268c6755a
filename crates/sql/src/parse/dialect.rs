use std::{any::TypeId, cell::Cell};

use sqlparser::{
    ast::{BinaryOperator, CastKind, Expr, TypedString, UnaryOperator},
    dialect::{Dialect, PostgreSqlDialect, Precedence},
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Token, TokenWithSpan},
};

use super::tokens::is_any;
use crate::limits::MAX_TRIES_PER_TOKEN;

/// `sqlparser`'s PostgreSQL dialect, with PostgreSQL's precedence where that differs, and without the extensions
/// that PostgreSQL 15 lacks. Uncorrected, it reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`,
/// `-2 ^ 2` as `-(2 ^ 2)`, and `a = b ~ c` as `(a = b) ~ c`.
#[derive(Debug, Default)]
pub struct Postgres {
    tries_left: Cell<usize>,
    has_natural_join: bool,
    has_system_time: bool,
}

const BASE: PostgreSqlDialect = PostgreSqlDialect {};

type Parse<T> = Result<T, ParserError>;

impl Postgres {
    pub fn for_tokens(tokens: &[TokenWithSpan]) -> Self {
        let has_natural_join = tokens.iter().any(|token| is_any(&token.token, &["natural"]));
        let words = tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)));
        let has_system_time = itertools::Itertools::tuple_windows(words).any(|(first, second, third)| {
            is_any(second, &["system_time"]) && is_any(first, &["for"]) && is_any(third, &["as"])
        });
        Self { tries_left: Cell::new(tokens.len() * MAX_TRIES_PER_TOKEN), has_natural_join, has_system_time }
    }

    /// Reads a whole chain of AND or of OR. As a balanced tree, ten thousand conditions are only 14 deep.
    fn chain(parser: &mut Parser, first: &Expr, keyword: Keyword, precedence: u8) -> Parse<Expr> {
        let op = if keyword == Keyword::AND { BinaryOperator::And } else { BinaryOperator::Or };
        let mut operands = vec![first.clone()];
        while parser.parse_keyword(keyword) {
            operands.push(parser.parse_subexpr(precedence)?);
        }
        let pair = |left, right| Expr::BinaryOp { left: Box::new(left), op: op.clone(), right: Box::new(right) };
        Ok(itertools::Itertools::tree_reduce(operands.into_iter(), pair).expect("there is a first operand"))
    }

    fn in_list(parser: &mut Parser, value: &Expr) -> Parse<Expr> {
        let negated = parser.parse_keyword(Keyword::NOT);
        parser.expect_keyword(Keyword::IN)?;
        parser.expect_token(&Token::LParen)?;
        let list = parser.parse_comma_separated(Parser::parse_expr)?;
        parser.expect_token(&Token::RParen)?;
        Ok(Expr::InList { expr: Box::new(value.clone()), list, negated })
    }

    fn typed_string(parser: &mut Parser) -> Parse<Expr> {
        let (data_type, value) = (parser.parse_data_type()?, parser.parse_value()?);
        Ok(Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: false }))
    }

    /// `ANY (..)` or `ALL (..)` after an operator of so many tokens.
    fn quantifier(parser: &mut Parser, value: &Expr, (compare_op, tokens): (BinaryOperator, usize)) -> Parse<Expr> {
        let is_all = is_any(&parser.peek_nth_token_ref(tokens).token, &["all"]);
        (0..=tokens).for_each(|_| parser.advance_token());
        let right = match parser.parse_prefix()? {
            Expr::Nested(inner) => inner,
            query => Box::new(query),
        };
        let left = Box::new(value.clone());
        Ok(match is_all {
            true => Expr::AllOp { left, compare_op, right },
            false => Expr::AnyOp { left, compare_op, right, is_some: false },
        })
    }

    fn symmetric(parser: &mut Parser, value: &Expr, negated: bool) -> Parse<Expr> {
        let Expr::Between { expr, low, high, .. } = parser.parse_between(value.clone(), false)? else {
            unreachable!("parse_between gives a BETWEEN")
        };
        let op = BinaryOperator::Custom(if negated { NOT_BETWEEN_SYMMETRIC } else { BETWEEN_SYMMETRIC }.into());
        Ok(Expr::BinaryOp { left: expr, op, right: Box::new(Expr::Tuple(vec![*low, *high])) })
    }
}

/// `sqlparser` has no node for BETWEEN SYMMETRIC. It becomes this operator, with the two ends as a row on its right.
pub const BETWEEN_SYMMETRIC: &str = "between symmetric";
pub const NOT_BETWEEN_SYMMETRIC: &str = "not between symmetric";

macro_rules! as_in_postgres {
    ($($feature:ident),*) => { $(fn $feature(&self) -> bool { true })* };
}

impl Dialect for Postgres {
    fn dialect(&self) -> TypeId {
        BASE.dialect()
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        BASE.is_delimited_identifier_start(character)
    }

    fn is_identifier_start(&self, character: char) -> bool {
        BASE.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        BASE.is_identifier_part(character)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        matches!(keyword, Keyword::CASE | Keyword::CAST | Keyword::NOT | Keyword::EXISTS)
    }

    /// It is asked after the word has been read. A SELECT without FROM may end right before these clauses.
    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        match keyword {
            Keyword::ON => !parser.peek_keyword(Keyword::CONFLICT),
            Keyword::WINDOW => {
                !(is_any(&parser.peek_nth_token_ref(1).token, &["as"])
                    && parser.peek_nth_token_ref(2).token == Token::LParen)
            }
            _ => BASE.is_column_alias(keyword, parser),
        }
    }

    /// The word is ASOF: see `new_words`. Right after a table, only the binder can tell whether it is an alias.
    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        *keyword == Keyword::GLOBAL || BASE.is_table_alias(keyword, parser)
    }

    /// Saying no lets `a JOIN b JOIN c ON x ON y` nest, but would also nest the joins that follow a NATURAL one.
    fn supports_left_associative_joins_without_parens(&self) -> bool {
        // It is asked at each join, which recurses without any other call to us.
        model::interrupt::poll();
        self.has_natural_join
    }

    /// Saying yes would take the aliases `at`, `before` and `changes` from all statements.
    fn supports_table_versioning(&self) -> bool {
        self.has_system_time
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        BASE.prec_value(precedence)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Parse<u8>> {
        match &parser.peek_token_ref().token {
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::DoubleTildeAsterisk
            | Token::ExclamationMarkDoubleTilde
            | Token::ExclamationMarkDoubleTildeAsterisk => Some(Ok(self.prec_value(Precedence::PgOther))),
            Token::DoubleEq | Token::ExclamationMark => Some(Ok(self.prec_unknown())),
            word if is_any(word, &["operator"]) && parser.peek_nth_token_ref(1).token != Token::LParen => Some(Ok(0)),
            word if is_any(word, &["operator"]) => Some(Ok(self.prec_value(Precedence::PgOther))),
            word if is_any(word, &["isnull"]) => Some(Ok(self.prec_value(Precedence::Is))),
            word if is_any(word, &["array"]) => Some(Ok(self.prec_value(Precedence::DoubleColon))),
            _ => BASE.get_next_precedence(parser),
        }
    }

    /// It is asked for each `*`, the one item of a list that is large and holds no expression.
    fn supports_select_wildcard_ilike(&self) -> bool {
        model::interrupt::poll();
        false
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Parse<Expr>> {
        let Some(tries_left) = self.tries_left.get().checked_sub(1) else {
            return Some(Err(ParserError::RecursionLimitExceeded));
        };
        self.tries_left.set(tries_left);
        model::interrupt::poll();
        if is_at_disguised_query(parser) {
            return Some(parser.parse_query().map(Expr::Subquery));
        }
        // `sqlparser` reads the precision of `interval(0) '1.6 seconds'`, and drops it.
        if parser.peek_keyword(Keyword::INTERVAL) && parser.peek_nth_token_ref(1).token == Token::LParen {
            return Some(Self::typed_string(parser));
        }
        // `sqlparser` reads a literal only after the types that it knows.
        if is_any(&parser.peek_token_ref().token, &["name"])
            && matches!(parser.peek_nth_token_ref(1).token, Token::SingleQuotedString(_))
        {
            return Some(Self::typed_string(parser));
        }
        let (op, precedence) = match parser.peek_token_ref().token {
            Token::Minus => (UnaryOperator::Minus, Precedence::Caret),
            Token::Plus => (UnaryOperator::Plus, Precedence::Caret),
            Token::Tilde => (UnaryOperator::BitwiseNot, Precedence::PgOther),
            Token::AtSign => (UnaryOperator::PGAbs, Precedence::PgOther),
            Token::PGSquareRoot => (UnaryOperator::PGSquareRoot, Precedence::PgOther),
            Token::PGCubeRoot => (UnaryOperator::PGCubeRoot, Precedence::PgOther),
            _ => return None,
        };
        parser.advance_token();
        Some(parser.parse_subexpr(self.prec_value(precedence)).map(|expr| Expr::UnaryOp { op, expr: Box::new(expr) }))
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Parse<Expr>> {
        use Keyword::*;
        model::interrupt::poll();
        if super::depth::is_too_deep(left) {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        let boxed = || Box::new(left.clone());
        if let Some(keyword) = parser.peek_one_of_keywords(&[AND, OR]) {
            Some(Self::chain(parser, left, keyword, precedence))
        } else if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            Some(parser.parse_subexpr(precedence).map(|right| Expr::IsDistinctFrom(boxed(), Box::new(right))))
        } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            Some(parser.parse_subexpr(precedence).map(|right| Expr::IsNotDistinctFrom(boxed(), Box::new(right))))
        } else if parser.parse_keywords(&[BETWEEN, SYMMETRIC]) {
            Some(Self::symmetric(parser, left, false))
        } else if parser.parse_keywords(&[NOT, BETWEEN, SYMMETRIC]) {
            Some(Self::symmetric(parser, left, true))
        } else if parser.parse_keyword(COLLATE) {
            // `sqlparser` reads it only right after an operand, and so not after a cast.
            Some(parser.parse_object_name(false).map(|collation| Expr::Collate { expr: boxed(), collation }))
        } else if let Expr::Cast { kind: CastKind::DoubleColon, expr, data_type, .. } = left
            && parser.parse_keyword(ARRAY)
        {
            // `sqlparser` reads this part of a type only within CAST, and would take it for an alias.
            let (expr, data_type) = (expr.clone(), data_type.clone());
            Some(Ok(Expr::Cast { kind: CastKind::Cast, expr, data_type, array: true, format: None }))
        } else if let Some(op) = quantified_operator(parser).map(|op| (op, 6)).or_else(|| quantified_like(parser)) {
            Some(Self::quantifier(parser, left, op))
        } else if is_at_bracketed_list(parser) {
            Some(Self::in_list(parser, left))
        } else if is_any(&parser.peek_token_ref().token, &["isnull"]) {
            parser.advance_token();
            Some(Ok(Expr::IsNull(boxed())))
        } else {
            None
        }
    }

    as_in_postgres!(
        allow_extract_custom,
        allow_extract_single_quotes,
        supports_array_typedef_with_brackets,
        supports_bitwise_shift_operators,
        supports_comma_separated_trim,
        supports_empty_projections,
        supports_filter_during_aggregation,
        supports_group_by_expr,
        supports_interval_options,
        supports_nested_comments,
        supports_notnull_operator,
        supports_select_wildcard_exclude,
        supports_select_wildcard_replace,
        supports_string_escape_constant,
        supports_unicode_string_literal,
        supports_window_function_null_treatment_arg
    );
}

/// Inside a bracket, `sqlparser` expects a query to start with SELECT or WITH. It misses `VALUES ..` and `(..) UNION ..`.
fn is_at_disguised_query(parser: &Parser) -> bool {
    let (start, token) = (parser.index(), |at: usize| &parser.token_at(at).token);
    if start < 2 || *token(start - 1) != Token::LParen {
        return false;
    }
    if *token(start) != Token::LParen {
        return is_any(token(start), &["values"]) && *token(start + 1) == Token::LParen;
    }
    let next = after_brackets(parser, start);
    // In `sum((..) ORDER BY ..)`, the order is the aggregate's.
    let in_call = matches!(token(start - 2), Token::Word(_)) && !is_any(token(start - 2), &["any", "all", "some"]);
    is_any(next, &["union", "intersect", "except", "limit", "offset", "fetch"]) || is_any(next, &["order"]) && !in_call
}

/// The comparison, if `OPERATOR(pg_catalog.=) ANY (` or the like follows. `sqlparser` takes only a bare one there.
fn quantified_operator(parser: &Parser) -> Option<BinaryOperator> {
    let token = |ahead: usize| &parser.token_at(parser.index() + ahead).token;
    let follows = is_any(token(0), &["operator"])
        && is_any(token(2), &["pg_catalog"])
        && is_any(token(6), &["any", "some", "all"])
        && [1, 3, 5, 7].map(token) == [&Token::LParen, &Token::Period, &Token::RParen, &Token::LParen];
    match follows.then(|| token(4))? {
        Token::Eq => Some(BinaryOperator::Eq),
        Token::Neq => Some(BinaryOperator::NotEq),
        Token::Lt => Some(BinaryOperator::Lt),
        Token::LtEq => Some(BinaryOperator::LtEq),
        Token::Gt => Some(BinaryOperator::Gt),
        Token::GtEq => Some(BinaryOperator::GtEq),
        _ => None,
    }
}

/// The operator and the number of its tokens, if `NOT LIKE ALL (` or the like follows. `sqlparser` knows only ANY there.
fn quantified_like(parser: &Parser) -> Option<(BinaryOperator, usize)> {
    let token = |ahead: usize| &parser.token_at(parser.index() + ahead).token;
    let is_negated = parser.peek_keyword(Keyword::NOT);
    let at = usize::from(is_negated);
    let follows = is_any(token(at), &["like", "ilike"])
        && is_any(token(at + 1), &["any", "some", "all"])
        && *token(at + 2) == Token::LParen;
    let operator = match (is_negated, follows.then(|| is_any(token(at), &["ilike"]))?) {
        (false, false) => BinaryOperator::PGLikeMatch,
        (false, true) => BinaryOperator::PGILikeMatch,
        (true, false) => BinaryOperator::PGNotLikeMatch,
        (true, true) => BinaryOperator::PGNotILikeMatch,
    };
    Some((operator, at + 1))
}

/// Whether `[NOT] IN ((..), ..` follows, whose first item `sqlparser` would take for the whole if it is a query.
fn is_at_bracketed_list(parser: &Parser) -> bool {
    let start = parser.index() + usize::from(parser.peek_keyword(Keyword::NOT));
    is_any(&parser.token_at(start).token, &["in"])
        && [1, 2].iter().all(|ahead| parser.token_at(start + ahead).token == Token::LParen)
        && *after_brackets(parser, start + 2) == Token::Comma
}

/// The token after the bracket that closes the one at `start`.
fn after_brackets<'p>(parser: &'p Parser, start: usize) -> &'p Token {
    let (mut depth, token) = (0, |at: usize| &parser.token_at(at).token);
    let inside = (start..).take_while(|&at| {
        depth += i32::from(*token(at) == Token::LParen) - i32::from(*token(at) == Token::RParen);
        depth > 0 && *token(at) != Token::EOF
    });
    token(start + inside.count() + 1)
}
