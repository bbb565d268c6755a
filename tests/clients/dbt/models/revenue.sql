{{ config(materialized='table', indexes=[{'columns': ['name']}]) }}
select name, sum(total) as total from {{ ref('named_orders') }} group by name
